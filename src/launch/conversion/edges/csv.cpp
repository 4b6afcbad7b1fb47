#include "launch/conversion/edges/csv.hpp"

#include <cctype>

namespace spikemux::conversion {
namespace {

constexpr auto none = std::string_view::npos;
constexpr std::string_view blanks[] = {" ", "\t", "\u00a0", "\ufeff"};

bool may_be_blank(unsigned char byte) { return byte <= ' ' || byte >= 0x80; }

/// The quote that closes the one at the start. A doubled quote is part of the text.
std::size_t closing_quote(std::string_view text) {
  std::size_t at = text.find('"', 1);
  while (at != none && text.substr(at).starts_with("\"\"")) at = text.find('"', at + 2);
  return at;
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  while (!text.empty() && (may_be_blank(text.front()) || may_be_blank(text.back()))) {
    const std::size_t size = text.size();
    for (const std::string_view blank : blanks) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
    if (text.size() == size) break;
  }
  return text;
}

std::string letters_of(std::string_view text) {
  std::string letters;
  for (const unsigned char letter : text) {
    if (std::isalnum(letter)) letters += static_cast<char>(std::tolower(letter));
  }
  return letters;
}

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

bool is_comment(std::string_view line) {
  line = trimmed(line);
  return line.starts_with('#') || line.starts_with('%');
}

std::string_view spreadsheet_error_in(std::string_view line) {
  for (const std::string_view error : {"#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"}) {
    if (trimmed(line).starts_with(error)) return error;
  }
  return {};
}

bool split_fields(std::string_view line, char separator, std::vector<std::string_view>& fields) {
  fields.clear();
  while (true) {
    if (separator == ' ') line = trimmed(line);
    const auto end_from = [&](std::size_t at) {
      return separator == ' ' ? line.find_first_of(" \t", at) : line.find(separator, at);
    };
    std::size_t end = end_from(0);
    std::string_view field = trimmed(line.substr(0, end));
    if (field.starts_with('"')) {
      line.remove_prefix(field.data() - line.data());
      const std::size_t closing = closing_quote(line);
      if (closing == none) return false;
      end = end_from(closing);
      field = trimmed(line.substr(0, end));
      if (field.size() == closing + 1) field = trimmed(field.substr(1, closing - 1));
    }
    fields.push_back(field);
    if (end == none) return true;
    line.remove_prefix(end + 1);
  }
}

}  // namespace spikemux::conversion
