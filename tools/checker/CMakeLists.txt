callcap_add_module(checker DEPENDS callcap_traffic absl::flat_hash_map absl::time PkgConfig::httplib PkgConfig::zstd)
