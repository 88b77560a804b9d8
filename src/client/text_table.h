#pragma once

#include <string>
#include <vector>

namespace callcap {

// Aligned columns for a terminal. Cells are made printable.
class TextTable {
 public:
  // A title that starts with '>' gives a right-aligned column.
  explicit TextTable(std::vector<std::string> titles);

  void add_row(std::vector<std::string> cells);
  std::string render_text(std::string_view indent = "") const;

 private:
  std::vector<bool> is_right_aligned_;
  std::vector<size_t> widths_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace callcap
