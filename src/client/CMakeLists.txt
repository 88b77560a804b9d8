callcap_add_module(client DEPENDS callcap_dump OpenSSL::SSL PkgConfig::httplib PkgConfig::zstd)
