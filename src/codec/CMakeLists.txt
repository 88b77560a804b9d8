callcap_add_module(codec DEPENDS callcap_fragment PkgConfig::hwy PkgConfig::zstd)
