callcap_add_module(client DEPENDS callcap_dump PkgConfig::httplib)
