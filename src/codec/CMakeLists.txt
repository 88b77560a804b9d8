callcap_add_module(codec DEPENDS callcap_fragment callcap_protocol PkgConfig::hwy PkgConfig::zstd
                   TEST_DEPENDS callcap_codec_corpus)
target_compile_options(
  callcap_codec
  PRIVATE # The G.711 model must round identically on every CPU, so the compiler may not fuse operations.
          -ffp-contract=off
          # An unrolled vector loop would leave a quarter of a column's 250 values to its scalar epilogue.
          -fno-unroll-loops
          -mprefer-vector-width=512
          # Sanitizers prevent the vectorization that pragmas request.
          -Wno-pass-failed
          # With aliases, Clang 19 does not emit a constructor that only multiversioned functions call.
          "SHELL:-Xclang -mno-constructor-aliases")
