callcap_add_module(client DEPENDS callcap_dump callcap_runtime Boost::headers PkgConfig::zstd)
