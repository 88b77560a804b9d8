// A preload library that appends the TLS application secrets of its host, which uses OpenSSL 1.1.1 or later,
// to the file $CALLCAP_TLS_KEY_LOG. Each line also has the server random and the cipher suite, for a sniffer
// that lacks the handshake. It ignores every error: a missing key is a gap, and the host's calls continue.

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

// glibc 2.34 gave these functions new versions, with which a host on an older system would fail to start.
#if defined(__x86_64__)
#define FIRST_GLIBC_VERSION "GLIBC_2.2.5"
#elif defined(__aarch64__)
#define FIRST_GLIBC_VERSION "GLIBC_2.17"
#endif
#ifdef FIRST_GLIBC_VERSION
asm(".symver dladdr, dladdr@" FIRST_GLIBC_VERSION "\n.symver dlopen, dlopen@" FIRST_GLIBC_VERSION
    "\n.symver dlsym, dlsym@" FIRST_GLIBC_VERSION);
#endif

namespace {

// The functions of the host's libssl. The library does not link to one, because the host may use another
// version.
struct SslFunctions {
  decltype(&SSL_CTX_set_keylog_callback) set_callback;
  decltype(&SSL_get_current_cipher) get_current_cipher;
  decltype(&SSL_get_pending_cipher) get_pending_cipher;
  decltype(&SSL_CIPHER_get_protocol_id) get_suite_id;
  decltype(&SSL_get_server_random) get_server_random;
  decltype(&SSL_is_dtls) is_dtls;
};

constexpr size_t kMaxLibraryCount = 4;

char key_log_path[PATH_MAX];
// Each context claims an entry unless its library has one, so that no thread waits for another.
SslFunctions libraries[kMaxLibraryCount];
std::atomic<void*> library_handles[kMaxLibraryCount];  // Set when the entry is complete.
std::atomic<size_t> library_count;

// A host can overwrite its environment later.
[[gnu::constructor]] void read_environment() {
  if (const char* path = secure_getenv("CALLCAP_TLS_KEY_LOG"))
    snprintf(key_log_path, sizeof key_log_path, "%s", path);
}

// A write to a pipe or a device can block or raise SIGPIPE, and one at the file size limit raises SIGXFSZ.
bool is_safe_to_write(int descriptor) {
  constexpr rlim_t kConcurrentWriteMargin = 1 << 20;
  struct stat attributes = {};
  rlimit limit = {};
  // The function fstat needs glibc 2.33.
  return syscall(SYS_fstat, descriptor, &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
         static_cast<rlim_t>(attributes.st_size) + kConcurrentWriteMargin < limit.rlim_cur;
}

// Opening the file each time permits rotation. One appending write is atomic between processes.
void append_line(const char* line, size_t size) {
  int cancel_state = 0;
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  const int descriptor =
      open(key_log_path, O_WRONLY | O_APPEND | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY);
  if (descriptor >= 0) {
    if (is_safe_to_write(descriptor)) (void)!write(descriptor, line, size);
    close(descriptor);
  }
  pthread_setcancelstate(cancel_state, nullptr);
}

template <size_t kLibraryIndex>
void log_secret(const SSL* ssl, const char* standard_line) {
  const SslFunctions& library = libraries[kLibraryIndex];
  if (strncmp(standard_line, "CLIENT_RANDOM ", strlen("CLIENT_RANDOM ")) != 0 &&
      !strstr(standard_line, "_TRAFFIC_SECRET_0 "))
    return;
  const SSL_CIPHER* cipher = library.get_pending_cipher(ssl);
  if (!cipher) cipher = library.get_current_cipher(ssl);
  // The secrets of DTLS would reveal media.
  if (!cipher || library.is_dtls(ssl)) return;

  const int saved_errno = errno;
  unsigned char server_random[SSL3_RANDOM_SIZE];
  library.get_server_random(ssl, server_random, sizeof server_random);
  char random_text[2 * SSL3_RANDOM_SIZE + 1] = {};
  for (size_t index = 0; index < 2 * sizeof server_random; ++index)
    random_text[index] = "0123456789abcdef"[server_random[index / 2] >> (index % 2 == 0 ? 4 : 0) & 15];
  // The first line break ends a line that a full file system has truncated.
  char line[512];
  const int size =
      snprintf(line, sizeof line, "\n%s %s %04x\n", standard_line, random_text, library.get_suite_id(cipher));
  if (size > 0 && static_cast<size_t>(size) < sizeof line) append_line(line, size);
  explicit_bzero(line, sizeof line);
  errno = saved_errno;
}

constexpr SSL_CTX_keylog_cb_func kCallbacks[kMaxLibraryCount] = {log_secret<0>, log_secret<1>, log_secret<2>,
                                                                 log_secret<3>};

// Returns a handle of the loaded object that contains `address`, or null. The object stays loaded.
void* open_object(const void* address) {
  Dl_info object;
  return dladdr(address, &object) != 0 ? dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
}

// Returns the definition of `name` that `caller` would have used without this library.
void* find_original_function(const char* name, const void* caller) {
  if (void* function = dlsym(RTLD_NEXT, name)) return function;
  // A module that was loaded with RTLD_LOCAL has its libssl outside the global scope.
  void* handle = open_object(caller);
  if (void* function = handle ? dlsym(handle, name) : nullptr;
      function && function != dlsym(RTLD_DEFAULT, name))
    return function;
  // After a tail call, `caller` is in another object.
  const char* library_path = nullptr;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* path) -> int {
        if (strstr(object->dlpi_name, "/libssl")) *static_cast<const char**>(path) = object->dlpi_name;
        return 0;
      },
      static_cast<void*>(&library_path));
  handle = library_path ? dlopen(library_path, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
  return handle ? dlsym(handle, name) : nullptr;
}

// Returns the index in `libraries` of the library with `handle`, or kMaxLibraryCount if it cannot log keys.
size_t register_library(void* handle) {
  for (size_t index = 0; index < kMaxLibraryCount; ++index) {
    if (library_handles[index] == handle) return index;
  }
  const auto find_function = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    return function != nullptr;
  };
  SslFunctions functions;
  if (!find_function(functions.set_callback, "SSL_CTX_set_keylog_callback") ||
      !find_function(functions.get_current_cipher, "SSL_get_current_cipher") ||
      !find_function(functions.get_pending_cipher, "SSL_get_pending_cipher") ||
      !find_function(functions.get_suite_id, "SSL_CIPHER_get_protocol_id") ||
      !find_function(functions.get_server_random, "SSL_get_server_random") ||
      !find_function(functions.is_dtls, "SSL_is_dtls"))
    return kMaxLibraryCount;
  const size_t index = library_count++;
  if (index >= kMaxLibraryCount) return kMaxLibraryCount;
  libraries[index] = functions;
  library_handles[index] = handle;
  return index;
}

// The callback is set on each context, because a server name can replace that of a connection.
template <typename... Arguments>
SSL_CTX* create_context(const char* name, const void* caller, Arguments... arguments) {
  void* original = find_original_function(name, caller);
  if (!original) return nullptr;
  SSL_CTX* context = reinterpret_cast<SSL_CTX* (*)(Arguments...)>(original)(arguments...);
  void* handle = context && key_log_path[0] != 0 ? open_object(original) : nullptr;
  if (const size_t index = handle ? register_library(handle) : kMaxLibraryCount; index < kMaxLibraryCount)
    libraries[index].set_callback(context, kCallbacks[index]);
  return context;
}

}  // namespace

[[gnu::visibility("default")]] SSL_CTX* SSL_CTX_new(const SSL_METHOD* method) {
  return create_context("SSL_CTX_new", __builtin_return_address(0), method);
}

[[gnu::visibility("default")]] SSL_CTX* SSL_CTX_new_ex(OSSL_LIB_CTX* library_context, const char* properties,
                                                       const SSL_METHOD* method) {
  return create_context("SSL_CTX_new_ex", __builtin_return_address(0), library_context, properties, method);
}
