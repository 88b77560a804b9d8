callcap_add_module(base DEPENDS
  absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::statusor absl::strings absl::time
  spdlog::spdlog PkgConfig::isal PkgConfig::xxhash Threads::Threads)
