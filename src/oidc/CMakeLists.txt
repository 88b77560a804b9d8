callcap_add_module(oidc DEPENDS callcap_object_store callcap_proto PkgConfig::cjose
  TEST_DEPENDS callcap_cluster PkgConfig::httplib)
