#include "client/output_file.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

namespace callcap {
namespace {

constexpr int kMaxLinkDepth = 40;  // As in Linux.

std::array<std::atomic<const char*>, OutputFile::kMaxOpenCount> paths_to_remove_on_signal;

// Null stands for a free element.
void replace_path_to_remove(const char* old_path, const char* new_path) {
  CALLCAP_CHECK(std::ranges::any_of(paths_to_remove_on_signal, [&](std::atomic<const char*>& element) {
    const char* expected = old_path;
    return element.compare_exchange_strong(expected, new_path);
  }));
}

void remove_file_and_terminate(int signal_number) {
  for (const char* path : paths_to_remove_on_signal) {
    if (path) unlink(path);
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// The shell has opened such a file, and has truncated it unless the user appends to it.
bool names_descriptor(std::string_view path) {
  return path == "/dev/stdout" || path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/");
}

}  // namespace

std::string make_file_stem(std::string_view text) {
  std::string stem(text);
  std::ranges::replace_if(stem, [](char byte) { return !absl::ascii_isalnum(byte) && byte != '-'; }, '_');
  return stem;
}

StatusOr<std::unique_ptr<OutputFile>> OutputFile::open_output(const std::string& path) {
  std::unique_ptr<OutputFile> file(new OutputFile);
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  file->path_ = path;
  if (path == "-") {
    if (isatty(STDOUT_FILENO)) {
      return absl::InvalidArgumentError(
          "standard output is a terminal: pipe it to a program, or use -o FILE");
    }
    file->path_ = "standard output";
    file->stream_ = fdopen(dup(STDOUT_FILENO), "w");
  } else if (is_other(status) || names_descriptor(path)) {
    file->stream_ = std::fopen(path.c_str(), "a");
  } else {
    if (is_directory(status)) file->path_ /= "";
    // Renaming onto a symbolic link would replace the link.
    for (int depth = 0; depth < kMaxLinkDepth && is_symlink(file->path_, error); ++depth)
      file->path_ = file->path_.parent_path() / read_symlink(file->path_, error);
    file->open_temporary_file();
  }
  if (!file->stream_)
    return make_system_error(errno, "cannot write " + (path.empty() ? "to the working directory" : path));
  std::setvbuf(file->stream_, file->buffer_, _IOFBF, sizeof(file->buffer_));
  return file;
}

void OutputFile::open_temporary_file() {
  std::string path = path_.parent_path() / ".callcap-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return;
  temporary_path_ = std::move(path);
  replace_path_to_remove(nullptr, temporary_path_.c_str());
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(signal_number, remove_file_and_terminate) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  stream_ = fdopen(descriptor, "w");
}

OutputFile::~OutputFile() {
  if (stream_) std::fclose(stream_);
  if (temporary_path_.empty()) return;
  unlink(temporary_path_.c_str());
  replace_path_to_remove(temporary_path_.c_str(), nullptr);
}

Status OutputFile::write_bytes(ByteView bytes) {
  size_ += bytes.size();
  if (std::fwrite(bytes.data(), 1, bytes.size(), stream_) == bytes.size()) return absl::OkStatus();
  return make_system_error(errno, "cannot write " + path_.string());
}

StatusOr<std::string> OutputFile::commit_file(const std::string& default_name) {
  if (!path_.has_filename()) path_ /= default_name;
  if (std::fclose(std::exchange(stream_, nullptr)) != 0 ||
      (!temporary_path_.empty() && std::rename(temporary_path_.c_str(), path_.c_str()) != 0)) {
    return make_system_error(errno, "cannot write " + path_.string());
  }
  return path_.string();
}

}  // namespace callcap
