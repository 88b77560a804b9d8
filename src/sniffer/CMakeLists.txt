callcap_add_module(sniffer DEPENDS callcap_cluster callcap_correlate callcap_directory callcap_index callcap_rules callcap_tls
  PkgConfig::zstd
  TEST_DEPENDS callcap_simulator)
# With aliases, Clang 19 does not emit a constructor that only multiversioned functions call.
set_source_files_properties(rice_coder.cpp PROPERTIES COMPILE_OPTIONS "-Xclang;-mno-constructor-aliases")
