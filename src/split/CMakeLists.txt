callcap_add_module(split DEPENDS callcap_correlate callcap_dump callcap_manifest ZLIB::ZLIB PkgConfig::zstd)
