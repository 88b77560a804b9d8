#pragma once

#include <rocksdb/status.h>

#include "index/key_value_store.h"

// Reads the table files of a RocksDB database without its MANIFEST.
namespace callcap {

// False for a read error that says nothing about the file, such as a lack of descriptors.
bool is_file_damage(const rocksdb::Status& status);

// Reads all databases under `directory`.
StatusOr<std::unique_ptr<SalvageReader>> open_salvage_reader(const std::filesystem::path& directory);

}  // namespace callcap
