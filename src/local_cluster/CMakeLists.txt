callcap_add_module(local_cluster DEPENDS callcap_cluster PkgConfig::httplib)
