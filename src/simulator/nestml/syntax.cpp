#include "simulator/nestml/syntax.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "simulator/nestml/line_parser.hpp"

namespace spikemux::sim::nestml {
namespace {

/// A line and all that is indented below it.
using Lines = std::span<const Line>;

constexpr std::string_view assignments[] = {"=", "+=", "-=", "*=", "/=", "//="};

std::vector<Lines> paragraphs_of(Lines lines) {
  std::vector<Lines> all;
  while (!lines.empty()) {
    std::size_t size = 1;
    while (size < lines.size() && lines[size].indent() > lines[0].indent()) ++size;
    if (size < lines.size() && lines[size].indent() < lines[0].indent())
      refuse(lines[size].tokens[0].place, "this indentation matches no line above");
    all.push_back(lines.first(size));
    lines = lines.subspan(size);
  }
  return all;
}

Digest digest_of_lines(Lines lines) {
  Digest digest = 0;
  std::vector<std::size_t> indents;
  for (const Line& line : lines) {
    while (!indents.empty() && indents.back() >= line.indent()) indents.pop_back();
    indents.push_back(line.indent());
    digest = mix(digest ^ indents.size());
    for (const Token& token : line.tokens) digest = checksum(std::as_bytes(std::span(token.text)), digest);
  }
  return digest;
}

/// Whatever begins a line, alone or in a list, or stands before a type.
std::set<std::string_view> declared_names(Lines lines) {
  std::set<std::string_view> names;
  for (const Line& line : lines) {
    const std::string_view first = line.tokens[0].text;
    for (std::size_t i = first == "recordable" ? 1 : 0; i < line.tokens.size(); i += 2) {
      names.insert(line.tokens[i].text);
      if (i + 1 == line.tokens.size() || line.tokens[i + 1].text != ",") break;
    }
    for (std::size_t i = 1; i + 1 < line.tokens.size(); ++i) {
      const std::string_view before = line.tokens[i - 1].text;
      if (before == "inline" || before == "kernel" ||
          (first == "function" && (before == "(" || before == ",")))
        names.insert(line.tokens[i].text);
    }
  }
  return names;
}

template <class T>
void append(std::vector<T>& all, std::vector<T> more) {
  all.insert(all.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
}

std::string name_of_model(Lines lines) {
  const std::set<std::string_view> none;
  LineParser line(lines[0], none);
  if (!line.accept("model") && !line.accept("neuron") && !line.accept("synapse"))
    line.refuse_token("'model'");
  std::string name = line.name();
  line.expect(":");
  line.expect_end();
  return name;
}

bool always_returns(const Block& block) {
  return std::ranges::any_of(block, [](const Statement& each) {
    return each.kind == Statement::Kind::result ||
           (always_returns(each.then) && always_returns(each.otherwise));
  });
}

void nest_behind_returns(Block& block, std::size_t depth) {
  for (auto each = block.begin(); each != block.end() && depth < deepest_nesting / 4; ++each) {
    const auto declares = [](const Statement& inner) { return inner.kind == Statement::Kind::declaration; };
    if (always_returns(each->then) && std::ranges::none_of(each->otherwise, declares)) {
      std::move(each + 1, block.end(), std::back_inserter(each->otherwise));
      block.erase(each + 1, block.end());
    }
    nest_behind_returns(each->then, depth + 1);
    nest_behind_returns(each->otherwise, depth + 1);
  }
}

class ModelParser {
 public:
  ModelParser(Lines lines, Findings findings) : declared_(declared_names(lines)) {
    model_.findings = std::move(findings);
    model_.place = lines[0].tokens[0].place;
    model_.name = name_of_model(lines);
    model_.digest = digest_of_lines(lines);
    for (const Lines block : paragraphs_of(lines.subspan(1))) read_block(block);
    for (auto* handlers : {&model_.on_receive, &model_.on_condition})
      std::ranges::stable_sort(*handlers, std::greater(), &Handler::priority);
  }

  Definition take() { return std::move(model_); }

 private:
  void read_block(Lines lines) {
    LineParser head(lines[0], declared_);
    const Place place = head.peek().place;
    const std::string kind = head.name();
    if (kind == "function") return read_function(head, lines);
    if (kind == "onReceive") return model_.on_receive.push_back(read_handler(head, lines));
    if (kind == "onCondition") return model_.on_condition.push_back(read_handler(head, lines));
    if (kind == "update") return append(model_.update, body_of(head, lines, 0));
    head.expect(":");
    if (kind == "output") return read_output(head, lines.subspan(1));
    head.expect_end();
    auto* variables = kind == "state"        ? &model_.state
                      : kind == "parameters" ? &model_.parameters
                      : kind == "internals"  ? &model_.internals
                                             : nullptr;
    if (variables == nullptr && kind != "equations" && kind != "input")
      refuse(place, "the block '{}' is not supported", kind);
    for (const Line& each : lines.subspan(1)) {
      LineParser line(each, declared_);
      if (variables != nullptr) {
        append(*variables, line.declarations());
        note_units(each);
      } else {
        kind == "input" ? read_port(line) : read_equation(line);
      }
    }
  }

  /// Of a line of declarations: those of its type, and those behind its numbers.
  void note_units(const Line& line) {
    bool is_type = true;
    for (std::size_t i = 1; i < line.tokens.size(); ++i) {
      const std::string_view text = line.tokens[i].text;
      is_type &= text != "=";
      if ((is_type || line.tokens[i - 1].kind == Token::Kind::number) && Unit::named(text))
        model_.declared_units.emplace(text);
    }
  }

  void read_output(const LineParser& head, Lines below) const {
    const std::size_t own = head.is_over() && !below.empty() ? 1 : 0;
    if (below.size() > own)
      refuse(below[own].tokens[0].place,
             "this line is indented into the output block; are tabs and spaces mixed?");
    LineParser line = own == 0 ? head : LineParser(below[0], declared_);
    if (line.peek().text == "continuous") refuse(line.peek().place, "continuous output is not supported");
    line.expect("spike");
  }

  void read_port(LineParser& line) {
    using Takes = InputPort::Takes;
    InputPort port = {line.peek().place, line.scalar_name()};
    if (line.peek().text != "<") {
      Declaration typed;
      line.read_type(typed);
      port.unit = typed.type.unit;
    }
    line.expect("<");
    line.expect("-");
    const bool is_inhibitory = line.accept("inhibitory"), is_excitatory = line.accept("excitatory");
    if (is_inhibitory != is_excitatory) port.takes = is_inhibitory ? Takes::inhibitory : Takes::excitatory;
    if (line.accept("continuous") || line.accept("current")) {
      port.takes = Takes::current;
    } else {
      line.expect("spike");
    }
    if (line.peek().text == "(") refuse(line.peek().place, "attributes of a port are not supported");
    line.expect_end();
    model_.ports.push_back(std::move(port));
  }

  void read_equation(LineParser& line) {
    if (line.peek().text == "inline" || line.peek().text == "recordable") {
      append(model_.inlines, line.declarations());
      if (!model_.inlines.back().value) refuse(model_.inlines.back().place, "an inline needs a value");
      return;
    }
    const bool is_kernel = line.accept("kernel");
    std::vector<Equation>& equations = is_kernel ? model_.kernels.emplace_back() : model_.equations;
    do {
      Equation equation = {line.peek().place, line.scalar_name(), {}};
      if (!is_kernel && !equation.name.ends_with('\''))
        refuse(equation.place, "expected a derivative such as {}', an inline or a kernel", equation.name);
      line.expect("=");
      equation.value = line.expression();
      equations.push_back(std::move(equation));
    } while (is_kernel && line.accept(","));
    Declaration ignored;
    line.read_decorators(ignored);
  }

  void read_function(LineParser& head, Lines lines) {
    Function function = {{head.peek().place, head.name()}};
    head.expect("(");
    while (!head.accept(")")) {
      if (!function.parameters.empty()) head.expect(",");
      function.parameters.push_back({head.peek().place, head.scalar_name()});
      head.read_type(function.parameters.back());
    }
    head.read_type(function.result);
    function.body = body_of(head, lines, 0);
    model_.functions.push_back(std::move(function));
  }

  Handler read_handler(LineParser& head, Lines lines) {
    head.expect("(");
    Handler handler = {head.expression()};
    if (head.accept(",")) {
      head.expect("priority");
      head.expect("=");
      if (head.peek().kind != Token::Kind::number) head.refuse_token("a number");
      handler.priority = head.expression().value;
    }
    head.expect(")");
    handler.body = body_of(head, lines, 0);
    return handler;
  }

  /// `head` has been read up to its colon.
  Block body_of(LineParser& head, Lines lines, std::size_t depth) {
    head.expect(":");
    head.expect_end();
    if (depth > deepest_nesting)
      refuse(head.peek().place, "this is nested more than {} deep", deepest_nesting);
    Block block;
    Block* open_else = nullptr;  // of the `if` or `elif` before
    std::size_t branches = 0;
    for (const Lines paragraph : paragraphs_of(lines.subspan(1))) {
      LineParser line(paragraph[0], declared_);
      const Token first = line.peek();
      if (line.accept("elif") || line.accept("else")) {
        if (open_else == nullptr) refuse(first.place, "this '{}' follows no 'if'", first.text);
      } else if (line.accept("if")) {
        open_else = &block;
        branches = 0;
      } else {
        read_simple(line, block);
        if (paragraph.size() > 1) refuse(paragraph[1].tokens[0].place, "this line is indented for no reason");
        open_else = nullptr;
        continue;
      }
      if (first.text == "else") {
        *std::exchange(open_else, nullptr) = body_of(line, paragraph, depth + ++branches);
        continue;
      }
      Expression condition = line.expression();
      open_else->push_back(
          {Statement::Kind::branch, {}, std::move(condition), body_of(line, paragraph, depth + ++branches)});
      open_else = &open_else->back().otherwise;
    }
    return block;
  }

  static void read_simple(LineParser& line, Block& block) {
    using Kind = Statement::Kind;
    const Token first = line.peek(), second = line.peek(1);
    if (first.text == "for" || first.text == "while")
      refuse(first.place, "loops with '{}' are not supported", first.text);
    if (line.accept("return")) {
      block.push_back({Kind::result, {first.place}, line.expression()});
    } else if (second.text == "(" && second.place.column == first.place.column + first.text.size()) {
      block.push_back({Kind::call, {}, line.expression()});
    } else if (std::ranges::count(assignments, second.text) > 0) {
      const std::string name = line.name();
      line.accept(second.text);
      Expression value = line.expression();
      if (second.text != "=") {
        value = LineParser::operation(second.place, second.text.substr(0, second.text.size() - 1),
                                      {{Expression::Kind::name, first.place, name}, std::move(value)});
      }
      block.push_back({Kind::assignment, {first.place, name}, std::move(value)});
    } else {
      for (Declaration& each : line.declarations()) block.push_back({Kind::declaration, std::move(each)});
    }
    line.expect_end();
  }

  std::set<std::string_view> declared_;
  Definition model_;
};

}  // namespace

bool Expression::has(Kind wanted, std::string_view wanted_name) const {
  return (kind == wanted && name == wanted_name) ||
         std::ranges::any_of(operands, [&](const Expression& each) { return each.has(wanted, wanted_name); });
}

bool Statement::has(Expression::Kind wanted, std::string_view name) const {
  const auto has_it = [&](const Statement& each) { return each.has(wanted, name); };
  return expression.has(wanted, name) || (target.value && target.value->has(wanted, name)) ||
         std::ranges::any_of(then, has_it) || std::ranges::any_of(otherwise, has_it);
}

std::vector<std::string> model_names(std::string_view text) {
  Findings unused;
  const std::vector<Line> lines = lines_of(text, unused);
  std::vector<std::string> names;
  for (const Lines model : paragraphs_of(lines)) names.push_back(name_of_model(model));
  if (names.empty()) refuse({}, "this file has no model");
  return names;
}

Definition parse(std::string_view text, std::string_view name) {
  const std::vector<std::string> names = model_names(text);
  const std::size_t position = name.empty() ? 0 : std::ranges::find(names, name) - names.begin();
  if (name.empty() ? names.size() > 1 : position == names.size()) {
    refuse({}, "choose one of this file's models, such as model = {{ file = \"...\", name = \"{}\" }}",
           names[0]);
  }
  Findings findings;
  const std::vector<Line> lines = lines_of(text, findings);
  return ModelParser(paragraphs_of(lines)[position], std::move(findings)).take();
}

Definition with_nested_returns(Definition model) {
  for (Function& each : model.functions) nest_behind_returns(each.body, 0);
  return model;
}

std::string public_name(std::string_view name) {
  std::string text;
  for (const char letter : name)
    text += letter == '\'' ? "__d" : letter == '$' ? "__DOLLAR" : std::string(1, letter);
  return text;
}

}  // namespace spikemux::sim::nestml
