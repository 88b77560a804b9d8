// An LD_PRELOAD library that lets a test step the wall clock of one running process. It adds the 64-bit
// number of seconds in the file that CALLCAP_CLOCK_OFFSET_FILE names to CLOCK_REALTIME.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* offset_seconds = nullptr;
decltype(&clock_gettime) read_real_clock = nullptr;

[[gnu::constructor]] void map_offset_file() {
  const char* path = std::getenv("CALLCAP_CLOCK_OFFSET_FILE");
  if (!path) std::abort();
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) std::abort();
  close(descriptor);
  offset_seconds = static_cast<int64_t*>(mapping);
  read_real_clock = reinterpret_cast<decltype(read_real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // Other libraries read the clock before this one is initialized.
  if (!read_real_clock) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const int result = read_real_clock(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}
