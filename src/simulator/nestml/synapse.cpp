// Finds the place of each of a synapse's variables among those that learning_rule.hpp has.
#include "simulator/nestml/synapse.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "simulator/equations/compile.hpp"
#include "simulator/equations/forms.hpp"
#include "simulator/equations/rule_equations.hpp"
#include "simulator/nestml/bounds.hpp"
#include "simulator/nestml/modulator.hpp"
#include "simulator/nestml/release.hpp"

namespace spikemux::sim::nestml {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

/// A variable that only one side's spikes change, always alike. It is `jump` times a DeclaredTrace.
struct Trace {
  SynapseVariable variable;
  Node jump = one;
  Counting counting = Counting::all;
};

std::optional<Trace> as_trace(Graph& graph, const SynapseVariable& variable, Node after,
                              Node after_other_side) {
  if (after_other_side != variable.leaf || variable.decay == zero) return {};
  const std::optional<equations::Affine> form = as_affine(graph, after, {&variable.leaf, 1});
  if (!form || graph[form->rest].level > Level::parameter || form->rest == zero) return {};
  const Node kept = form->factor_of(variable.leaf);
  if (kept != zero && kept != one) return {};
  return Trace{variable, form->rest, kept == one ? Counting::all : Counting::nearest};
}

class Rule final : public RuleDefinition {
 public:
  Rule(std::string file, const Definition& model, SynapseHandlers handlers,
       std::unique_ptr<const Rule> as_written = {})
      : file_(std::move(file)), all_(std::move(handlers)), as_written_(std::move(as_written)) {
    name = model.name;
    content = model.digest;
    parameters = all_.parameters;
    for (Node* leaf : {&own_, &source_, &second_source_, &target_, &slow_target_})
      *leaf = all_.graph.leaf(Level::state);
    sort_variables();
    for (const SynapseVariable& each : all_.variables) {
      if (all_.graph.depends_on(each.at_source, {&all_.time, 1}))
        refuse(all_.at_source, "a learning rule cannot read the time 't'");
    }
    place_traces();
    if (level_) check_modulated();
    if (all_.target_has_priority && read_at_source_)
      all_.findings.object(
          all_.at_target,
          "a higher priority for the target's spikes is not supported, since the source's block "
          "reads '{}' without a spike of the same step",
          read_at_source_->variable.name);
    write_handlers();
    verdict = all_.findings.verdict(file_);
  }

  CompiledRule compile(std::span<const double> values) const override {
    return within_file(file_, [&] {
      CompiledRule made = Specialized(*this, values).compile();
      const WeightRange plain =
          Specialized(as_written_ ? *as_written_ : *this, values).range(Negations::ignored);
      // The layout of stored input follows from `range`, so it must stay without the bounds behind a `not` or
      // an early return. Only the sign may rest on those.
      if ((plain.low < 0) == (made.range.low < 0)) made.range = plain;
      return made;
    });
  }

 private:
  /// The rule with numbers in place of its parameters.
  class Specialized {
   public:
    Specialized(const Rule& rule, std::span<const double> values)
        : rule_(rule), numbers_(rule.all_, values), graph_(numbers_.graph) {}

    CompiledRule compile() {
      CompiledRule made;
      // Without a trace to pair with, the shortest horizon will do.
      made.state.source = rule_.paired_ ? declared(*rule_.paired_) : DeclaredTrace{0.1};
      if (rule_.unpaired_) made.state.second_source = declared(*rule_.unpaired_);
      if (rule_.read_at_source_) {
        made.tau_minus = of_target(*rule_.read_at_source_);
        made.state.target = rule_.read_at_source_->counting;
      }
      if (rule_.read_at_target_) {
        made.tau_minus_triplet = of_target(*rule_.read_at_target_);
        made.state.slow_target = rule_.read_at_target_->counting;
      }
      made.state.has_slow_target = rule_.read_at_target_.has_value();
      made.state.reads_has_paired = false;
      if (rule_.kept_) made.state.own = number(rule_.kept_->initial);

      const std::vector<Node> at_target = numbers_.put(rule_.at_target_);
      std::vector<Node> at_source = numbers_.put(rule_.at_source_);
      check_unpaired_spikes(at_target);
      if (rule_.level_) {
        if (at_target_without_trace(at_target)[1] != rule_.own_) refuse_unpaired_change();
        made.state.modulator = as_modulator(rule_.all_, *rule_.kept_, *rule_.level_, numbers_);
      }
      made.range = range(Negations::read);
      const Node weight = rule_.all_.variables[0].leaf;
      made.may_have_other_bound = std::ranges::any_of(std::array{at_source[0], at_target[0]}, [&](Node each) {
        return hides_bound(graph_, each, weight, made.range);
      });
      at_source[0] = guarded(at_source[0], made.range.low < 0);
      made.equations = std::make_shared<RuleEquations>(RuleEquations{
          equations::compile(graph_, std::array{weight, rule_.own_, rule_.source_, rule_.slow_target_},
                             at_target),
          equations::compile(
              graph_, std::array{weight, rule_.own_, rule_.source_, rule_.second_source_, rule_.target_},
              at_source),
          made.range});
      return made;
    }

    WeightRange range(Negations negations) {
      if (!rule_.level_)
        return range_of({numbers_.put(rule_.at_source_)[0], numbers_.put(rule_.at_target_)[0]}, negations);
      const WeightRange held = as_modulator(rule_.all_, rule_.kept_.value(), *rule_.level_, numbers_).range;
      const Node above = graph_.apply(Op::max, graph_.number(held.low), rule_.all_.variables[0].leaf);
      return range_of({graph_.apply(Op::min, graph_.number(held.high), above)}, negations);
    }

   private:
    double number(Node node) { return numbers_.number(node); }

    DeclaredTrace declared(const Trace& trace) {
      const SynapseVariable& variable = trace.variable;
      const double decay = number(variable.decay), initial = number(variable.initial);
      const double share = initial == 0 ? 0 : initial / number(trace.jump);
      if (!(decay >= 0 && decay < infinity))
        refuse(variable.place, "'{}' needs a time constant above 0", variable.name);
      if (!(share >= 0 && share < infinity))
        refuse(variable.place, "'{}' must begin with the sign of what a spike gives it", variable.name);
      // A time constant that is written as a divisor keeps its digits.
      Node tau = graph_.divide(one, variable.decay);
      for (Node node = variable.decay; graph_[node].op == Op::negate || graph_[node].op == Op::divide;) {
        const auto [a, b, unused] = graph_[node].operands;
        if (graph_[node].op == Op::divide && std::abs(number(a)) == 1 && number(b) > 0) tau = b;
        if (graph_[node].op == Op::divide) break;
        node = a;
      }
      return {number(tau), share, trace.counting};
    }

    double of_target(const Trace& trace) {
      const DeclaredTrace made = declared(trace);
      if (made.initial != 0) refuse(trace.variable.place, "a target's trace must begin at 0");
      return made.tau_ms;
    }

    /// One call stands for all of a target's spikes that come when the source's trace is 0. So a second call
    /// must change nothing.
    void check_unpaired_spikes(const std::vector<Node>& at_target) {
      const std::vector<Node> unpaired = at_target_without_trace(at_target);
      const std::array leaves = {rule_.all_.variables[0].leaf, rule_.own_};
      bool repeats = false;
      for (std::size_t i = 0; i < leaves.size(); ++i) {
        std::size_t numbers = 0;
        for (const Node term : outcomes_of(graph_, unpaired[i]).terms) {
          const std::optional<equations::Affine> form = as_affine(graph_, term, {&leaves[i], 1});
          const std::optional<double> kept =
              form ? graph_.constant(form->factor_of(leaves[i])) : std::nullopt;
          numbers += graph_.constant(term) ? 1 : 0;
          repeats |= !graph_.constant(term) && !(kept && std::abs(*kept - 1) < 1e-14 && form->rest == zero);
        }
        repeats |= graph_.depends_on(unpaired[i], {&rule_.slow_target_, 1});
        repeats |= i == 0 ? numbers > 0 && graph_.depends_on(unpaired[i], {&rule_.own_, 1}) : numbers > 1;
      }
      if (repeats) refuse_unpaired_change();
    }

    std::vector<Node> at_target_without_trace(const std::vector<Node>& at_target) {
      return graph_.substitute(at_target, {{rule_.source_, zero}});
    }

    [[noreturn]] void refuse_unpaired_change() const {
      refuse(rule_.all_.at_target,
             "a change at each spike of the target is supported only if it fades with a trace of the source");
    }

    /// The outermost numbers at which the handlers hold the weight, from below and from above.
    WeightRange range_of(std::initializer_list<Node> weights, Negations negations) {
      double lowest = infinity, highest = -infinity;
      bool has_floor = false, has_ceiling = false;
      for (const Node weight : weights) {
        Outcomes outcomes = outcomes_of(graph_, weight, negations);
        has_floor |= outcomes.has_floor;
        has_ceiling |= outcomes.has_ceiling;
        outcomes.terms.merge(outcomes.bounds);
        for (const Node node : outcomes.terms) {
          const std::optional<double> value = graph_.constant(node);
          if (!value || !std::isfinite(*value)) continue;
          lowest = std::min(lowest, *value);
          highest = std::max(highest, *value);
        }
      }
      if (lowest < 0 && highest > 0)
        refuse(rule_.all_.variables[0].place,
               "weights that change their sign, from {} to {}, are not supported", lowest, highest);
      if (lowest < 0 || (has_ceiling && !has_floor && highest == 0))
        return {has_floor ? lowest : -infinity, has_ceiling ? highest : 0};
      return {has_floor ? lowest : 0, has_ceiling ? highest : infinity};
    }

    /// A weight that is no number or has the other sign becomes infinite, which stops the run.
    Node guarded(Node weight, bool is_negative) {
      const Node is_right =
          graph_.apply(Op::less_or_equal, is_negative ? weight : zero, is_negative ? zero : weight);
      return graph_.select(is_right, weight, graph_.number(is_negative ? -infinity : infinity));
    }

    const Rule& rule_;
    SynapseHandlers::WithNumbers numbers_;
    Graph& graph_;
  };

  void fix_parameters_of(std::initializer_list<Node> nodes) {
    const std::vector<Node> read = all_.graph.reached(nodes);
    for (std::size_t i = 0; i < parameters.size(); ++i) {
      if (std::ranges::binary_search(read, all_.parameter_leaves[i])) parameters[i].role = SynapseRole::fixed;
    }
  }

  void keep(const SynapseVariable& variable) {
    if (kept_) {
      refuse(variable.place,
             "beside its weight and its neurons' traces, a synapse may keep one variable, which is "
             "'{}'; '{}' is one more",
             kept_->name, variable.name);
    }
    kept_ = variable;
    fix_parameters_of({variable.decay});
  }

  /// See DeclaredModulator.
  void check_modulated() {
    const Place place = all_.drift.value().place;
    const SynapseVariable& level = level_.value();
    if (!kept_) refuse(place, "the modulator must act on the weight through an eligibility trace");
    if (!all_.variables[0].is_constant())
      refuse(place, "with a modulator, a spike may change the eligibility trace, but not the weight itself");
    if (read_at_target_)
      refuse(all_.at_target, "with a modulator, a spike of the target cannot read a trace of the target");
    const std::array leaves = {level.leaf, all_.variables[0].leaf};
    if (level.at_target != level.leaf || all_.graph.depends_on(at_target_[1], leaves) ||
        all_.graph.depends_on(at_source_[1], leaves))
      refuse(level.place,
             "with a modulator, the spikes of source and target can use neither '{}' nor the weight",
             level.name);
  }

  /// A modulator lets it decay itself.
  bool kept_decays() const { return kept_ && kept_->decay != zero && !level_; }

  void sort_variables() {
    for (const SynapseVariable& each : std::span(all_.variables).subspan(1)) {
      if (each.drive != zero) refuse(each.place, "in a learning rule, '{}' must decay to 0", each.name);
      const bool moves_weight = all_.drift && all_.graph.depends_on(all_.drift->node, {&each.leaf, 1});
      if (each.is_constant() && !moves_weight) {
        values_[each.leaf] = each.initial;
      } else if (each.at_modulator != each.leaf) {
        if (level_) refuse(each.place, "a modulator's spikes may change only '{}'", level_->name);
        level_ = each;
        fix_parameters_of({each.decay});
      } else if (const auto trace = as_trace(all_.graph, each, each.at_source, each.at_target);
                 trace && !moves_weight) {
        of_source_.push_back(*trace);
      } else if (const auto other = as_trace(all_.graph, each, each.at_target, each.at_source);
                 other && !moves_weight) {
        of_target_.push_back(*other);
      } else {
        keep(each);
      }
    }
    const SynapseVariable& weight = all_.variables[0];
    at_source_ = {weight.at_source, kept_ ? kept_->at_source : own_};
    at_target_ = {weight.at_target, kept_ ? kept_->at_target : own_};
  }

  bool is_read(const Trace& trace, const std::vector<Node>& handler) const {
    return std::ranges::binary_search(all_.graph.reached(handler), trace.variable.leaf);
  }

  void take_place(std::optional<Trace>& place, const Trace& trace, std::string_view limit) {
    if (place) refuse(trace.variable.place, "{}, and '{}' is one more", limit, trace.variable.name);
    place = trace;
    fix_parameters_of({trace.variable.decay, trace.jump});
  }

  void place_traces() {
    // A kept variable is stored as it was at the source's last spike, whose trace then tells how far it has
    // fallen.
    if (kept_decays()) {
      paired_ = {*kept_, one, Counting::nearest};
      paired_->variable.initial = one;
      paired_->variable.leaf = all_.graph.leaf(Level::state);
    }
    for (const Trace& each : of_source_) {
      if (is_read(each, at_target_))
        take_place(paired_, each,
                   "at a target's spike, one decaying variable of the source or the synapse can be read");
    }
    for (const Trace& each : of_source_) {
      if (is_read(each, at_target_) || !is_read(each, at_source_)) continue;
      take_place(paired_ ? unpaired_ : paired_, each, "a source may have two traces");
    }
    for (const Trace& each : of_target_) {
      // In NESTML, the source would see it with a spike of the same step, unlike AtSourceSpike::target_trace.
      if (is_read(each, at_source_) && each.variable.is_set_in_update)
        refuse(each.variable.place,
               "a trace of the target that the source's block reads must decay by an equation, "
               "{0}' = -{0} / tau, and not in the update block",
               each.variable.name);
      if (is_read(each, at_source_))
        take_place(read_at_source_, each, "at a source's spike, one trace of the target can be read");
      if (!is_read(each, at_target_)) continue;
      take_place(read_at_target_, each, "at its own spike, one trace of the target can be read");
    }
  }

  void write_handlers() {
    Graph& graph = all_.graph;
    const auto stand_for = [&](const std::optional<Trace>& trace, Node input,
                               equations::Substitution values) {
      if (trace) values[trace->variable.leaf] = graph.multiply(trace->jump, input);
      return values;
    };
    const bool decays = kept_decays();
    if (kept_) values_[kept_->leaf] = decays ? graph.multiply(own_, source_) : own_;
    if (decays) {
      const std::optional<equations::Affine> form = as_affine(graph, at_target_[1], {&kept_->leaf, 1});
      if (!form || form->rest != zero)
        refuse(all_.at_target, "'{}' decays, so a target's spike may only multiply it or set it to 0",
               kept_->name);
      at_target_[1] = graph.multiply(form->factor_of(kept_->leaf), own_);
    }
    values_ = stand_for(unpaired_, second_source_, stand_for(paired_, source_, values_));
    at_source_ = graph.substitute(at_source_, stand_for(read_at_source_, target_, values_));
    at_target_ = graph.substitute(at_target_, stand_for(read_at_target_, slow_target_, values_));
  }

  std::string file_;
  SynapseHandlers all_;
  std::unique_ptr<const Rule> as_written_;  ///< Without with_nested_returns(). Null if it has no function.
  Node own_ = zero, source_ = zero, second_source_ = zero, target_ = zero,
       slow_target_ = zero;  ///< The inputs.
  std::vector<Trace> of_source_, of_target_;
  std::optional<Trace> paired_, unpaired_;                ///< RuleState::source and second_source.
  std::optional<Trace> read_at_source_, read_at_target_;  ///< Of the target.
  std::optional<SynapseVariable> kept_;                   ///< Learned::own.
  std::optional<SynapseVariable> level_;                  ///< Of a modulator.
  equations::Substitution values_;                        ///< Of the variables, by the inputs.
  std::vector<Node> at_source_, at_target_;               ///< The new Learned.
};

}  // namespace

bool is_synapse(const Source& source) {
  return within_file(source.file, [&] { return source_handler(parse(source.text, source.name)) != nullptr; });
}

SynapseDescription define_synapse(const Source& source, double step_ms) {
  return within_file(source.file, [&] {
    const Definition written = parse(source.text, source.name), model = with_nested_returns(written);
    SynapseHandlers handlers = work_out_handlers(model, step_ms);
    SynapseDescription description = handlers.description;
    description.verdict = handlers.findings.verdict(source.file);
    if (const SynapseVariable& weight = handlers.variables[0]; !weight.is_constant() || handlers.drift) {
      std::unique_ptr<const Rule> as_written;
      if (!written.functions.empty())
        as_written = std::make_unique<Rule>(source.file, written, work_out_handlers(written, step_ms));
      description.rule =
          std::make_shared<Rule>(source.file, model, std::move(handlers), std::move(as_written));
    } else if (handlers.emitted != weight.leaf) {
      description.rule = define_release(source.file, model, std::move(handlers), step_ms);
    }
    if (description.rule) description.verdict = description.rule->verdict;
    return description;
  });
}

}  // namespace spikemux::sim::nestml
