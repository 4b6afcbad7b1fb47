// Parses the parts of one line: expressions, types and declarations.
#pragma once

#include <set>

#include "simulator/nestml/syntax.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::sim::nestml {

class LineParser {
 public:
  /// After a number, a name in `declared` is no unit, even if there is such a unit. Keeps both by reference.
  LineParser(const Line& line, const std::set<std::string_view>& declared)
      : tokens_(line.tokens), declared_(declared) {}

  const Token& peek(std::size_t ahead = 0) const {
    return tokens_[std::min(at_ + ahead, tokens_.size() - 1)];
  }
  bool is_over() const { return peek().kind == Token::Kind::end_of_line; }
  bool accept(std::string_view text);
  void expect(std::string_view text);
  void expect_end();
  [[noreturn]] void refuse_token(std::string_view expected) const;

  std::string name();
  /// A name that is not followed by an index.
  std::string scalar_name();
  Expression expression();
  void read_type(Declaration& declaration);
  /// The rest of the line, which may declare several names alike.
  std::vector<Declaration> declarations();
  void read_decorators(Declaration& declaration);

  static Expression operation(Place place, std::string_view name, std::vector<Expression> operands);

 private:
  class Nested;

  const Token& take();
  double number();
  Expression binary(std::size_t level);
  Expression unary();
  Expression primary();
  Expression literal();
  bool has_unit(std::size_t ahead) const;
  Unit unit(bool is_of_number);
  Unit unit_factor();

  const std::vector<Token>& tokens_;
  const std::set<std::string_view>& declared_;
  std::size_t at_ = 0;
  std::size_t depth_ = 0;
};

}  // namespace spikemux::sim::nestml
