#include "client/text_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/status.h"
#include "dump/printable_text.h"

namespace callcap {

TextTable::TextTable(std::vector<std::string> titles) : widths_(titles.size()) {
  for (std::string& title : titles) {
    is_right_aligned_.push_back(title.starts_with('>'));
    if (is_right_aligned_.back()) title.erase(0, 1);
  }
  add_row(std::move(titles));
}

void TextTable::add_row(std::vector<std::string> cells) {
  CALLCAP_CHECK(cells.size() == widths_.size());
  for (size_t column = 0; column < cells.size(); ++column) {
    cells[column] = make_printable(cells[column]);
    widths_[column] = std::max(widths_[column], cells[column].size());
  }
  rows_.push_back(std::move(cells));
}

std::string TextTable::render_text(std::string_view indent) const {
  std::string text;
  for (const std::vector<std::string>& row : rows_) {
    std::string line(indent);
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string padding(widths_[column] - row[column].size(), ' ');
      line += (is_right_aligned_[column] ? padding + row[column] : row[column] + padding) + "  ";
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + '\n';
  }
  return text;
}

}  // namespace callcap
