callcap_add_module(split DEPENDS callcap_correlate callcap_dump callcap_manifest callcap_runtime callcap_tls ZLIB::ZLIB PkgConfig::zstd)
