pkg_check_modules(rocksdb REQUIRED rocksdb)
callcap_add_module(index DEPENDS callcap_cluster callcap_manifest ${rocksdb_LINK_LIBRARIES} PkgConfig::zstd
  TEST_DEPENDS callcap_simulator)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS record_priors.bin)
file(READ record_priors.bin priors HEX)
string(REGEX REPLACE "(..)" "0x\\1," priors "${priors}")
file(CONFIGURE OUTPUT record_priors.inc CONTENT "${priors}\n")
target_include_directories(callcap_index PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
