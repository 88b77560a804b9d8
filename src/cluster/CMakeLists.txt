callcap_add_module(cluster DEPENDS callcap_records callcap_runtime PkgConfig::nghttp2 PkgConfig::zstd
  TEST_DEPENDS callcap_simulator)
