pkg_check_modules(rocksdb REQUIRED rocksdb)
callcap_add_module(index DEPENDS callcap_cluster callcap_manifest ${rocksdb_LINK_LIBRARIES} PkgConfig::zstd
  TEST_DEPENDS callcap_simulator)
