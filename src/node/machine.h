#pragma once

#include <filesystem>
#include <set>

#include "base/address.h"
#include "base/status.h"
#include "base/time.h"

// Facts about this machine and process.
namespace callcap {

std::string get_host_name();

// Returns the addresses of the interfaces, except those that every machine has.
StatusOr<std::set<IpAddress>> list_interface_addresses(const std::vector<std::string>& interface_names);

Duration get_process_cpu_time();
// Excludes the capture rings and mapped files.
uint64_t get_resident_memory_size();
// Of the live allocations, without the pooled packet buffers. 0 in a build without jemalloc.
uint64_t get_heap_size();
// Returns a quarter of the machine's memory, up to two thirds of the limit of this process's cgroup v2.
// `root` contains proc and sys.
uint64_t get_memory_share(const std::filesystem::path& root = "/");

// Raises the limit on open files, ignores SIGPIPE, makes new files private and requests huge pages for the
// code.
void configure_process();

// Tells systemd that startup has finished, if it started the process (sd_notify(3)).
void notify_service_manager();

}  // namespace callcap
