#include "simulator/nestml/tokens.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim::nestml {
namespace {

constexpr std::size_t none = std::string_view::npos;
constexpr std::size_t longest_token = 200;
constexpr std::string_view digits = "0123456789";
constexpr std::string_view name_letters = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_$";
constexpr std::string_view long_symbols[] = {"//=", "**", "//", "<=", ">=", "==", "!=", "<>", "<<",
                                             ">>",  "+=", "-=", "*=", "/=", "::", "[[", "]]"};

class Scanner {
 public:
  Scanner(std::string_view text, Findings& findings) : rest_(text), findings_(findings) {}

  std::vector<Line> lines() {
    if (rest_.starts_with("\xEF\xBB\xBF")) rest_.remove_prefix(3);
    while (!rest_.empty()) scan();
    if (open_brackets_ > 0) refuse(first_bracket_, "this bracket is never closed");
    end_line();
    return std::move(lines_);
  }

 private:
  std::size_t end_of(std::string_view letters, std::size_t from) const {
    return std::min(rest_.find_first_not_of(letters, from), rest_.size());
  }
  bool has(std::size_t at, std::string_view letters) const {
    return at < rest_.size() && letters.find(rest_[at]) != none;
  }

  void skip(std::size_t length) {
    for (const char letter : rest_.substr(0, length))
      place_ = letter == '\n' ? Place{place_.line + 1, 1} : Place{place_.line, place_.column + 1};
    rest_.remove_prefix(std::min(length, rest_.size()));
  }

  /// Up to and with `mark`, after an opening of its length.
  std::size_t length_until(std::string_view mark) const {
    const std::size_t end = rest_.find(mark, mark.size());
    if (end == none) refuse(place_, "this has no closing {}", mark);
    return end + mark.size();
  }

  void take(Token::Kind kind, std::size_t length) {
    if (length > longest_token && kind != Token::Kind::text)
      refuse(place_, "a name or number may have at most {} characters", longest_token);
    line_.tokens.push_back({kind, rest_.substr(0, length), place_});
    skip(length);
  }

  void end_line() {
    // Up to NESTML 5, a block had an `end` beside its indentation.
    if (line_.tokens.size() == 1 && line_.tokens[0].text == "end") line_ = {};
    if (line_.tokens.empty()) return;
    line_.tokens.push_back({Token::Kind::end_of_line, "", place_});
    lines_.push_back(std::exchange(line_, {}));
  }

  std::size_t length_of_number() const {
    std::size_t end = end_of(digits, 0);
    if (has(end, ".")) end = end_of(digits, end + 1);
    const std::size_t exponent = end + (has(end + 1, "+-") ? 2 : 1);
    return has(end, "eE") && has(exponent, digits) ? end_of(digits, exponent) : end;
  }

  void take_symbol() {
    if (rest_[0] <= ' ' || rest_[0] > '~') refuse(place_, "this character may stand only in a comment");
    if (rest_[0] == '(' && open_brackets_++ == 0) first_bracket_ = place_;
    if (rest_[0] == ')' && open_brackets_ > 0) --open_brackets_;
    const auto* found =
        std::ranges::find_if(long_symbols, [&](auto each) { return rest_.starts_with(each); });
    take(Token::Kind::symbol, found == std::end(long_symbols) ? 1 : found->size());
  }

  /// Only some editors begin a new line at these, so nothing shows whether what follows is meant to count.
  void skip_comment() {
    const std::string_view comment = rest_.substr(0, rest_.find('\n'));
    for (const std::string_view mark : {"\r", "\xC2\x85", "\xE2\x80\xA8", "\xE2\x80\xA9"}) {
      const std::size_t at = comment.find(mark);
      if (at != none && comment.find_first_not_of(" \t\r", at + mark.size()) != none)
        findings_.object(place_,
                         "this comment holds an unusual line break (CR, U+0085, U+2028 or U+2029); "
                         "replace it with an ordinary one");
    }
    skip(comment.size());
  }

  void scan() {
    if (has(0, " \t\r")) return skip(1);
    if (has(0, "#")) return skip_comment();
    if (rest_.starts_with(R"(""")")) return skip(length_until(R"(""")"));
    if (rest_.starts_with("/*")) return skip(length_until("*/"));
    if (has(0, "\\") && has(end_of(" \t\r", 1), "\n")) return skip(end_of(" \t\r", 1) + 1);
    if (has(0, "\n")) {
      if (open_brackets_ == 0 && (line_.tokens.empty() || line_.tokens.back().text != ",")) end_line();
      return skip(1);
    }
    if (has(0, "\"")) return take(Token::Kind::text, length_until("\""));
    if (has(0, digits) || (has(0, ".") && has(1, digits)))
      return take(Token::Kind::number, length_of_number());
    if (has(0, name_letters)) return take(Token::Kind::name, end_of("'", end_of(name_letters, 0)));
    take_symbol();
  }

  std::string_view rest_;
  Findings& findings_;
  Place place_;
  std::size_t open_brackets_ = 0;
  Place first_bracket_;
  Line line_;
  std::vector<Line> lines_;
};

}  // namespace

std::vector<Line> lines_of(std::string_view text, Findings& findings) {
  if (text.size() > most_text_bytes) refuse({}, "a NESTML file may have at most {} bytes", most_text_bytes);
  return Scanner(text, findings).lines();
}

}  // namespace spikemux::sim::nestml
