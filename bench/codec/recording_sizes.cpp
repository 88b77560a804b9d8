// Usage: recording_sizes RECORDING...
// Prints the size of the blocks of each recording from record_relay.py, and its ratio to the first.

#include <fmt/core.h>

#include "corpus.h"

int main(int argument_count, char** arguments) {
  double first_size = 0;
  for (const char* path : std::span(arguments, argument_count).subspan(1)) {
    double size = 0;
    const callcap::Corpus corpus = callcap::load_recording(path);
    for (size_t index = 0; index < corpus.groups.size(); ++index) size += corpus.encode_group(index).size();
    if (first_size == 0) first_size = size;
    fmt::print("{:8} bytes {:6.3f} {}\n", size, size / first_size, path);
  }
}
