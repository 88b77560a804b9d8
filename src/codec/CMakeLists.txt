callcap_add_module(codec DEPENDS callcap_fragment PkgConfig::hwy PkgConfig::zstd)
# The G.711 model must round identically on every CPU, so no multiplication and addition may be fused.
target_compile_options(callcap_codec PRIVATE -ffp-contract=off)
