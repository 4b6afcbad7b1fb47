#include "simulator/equations/compile.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spikemux::sim::equations {
namespace {

/// That is 4 MiB of columns.
constexpr std::size_t most_slots = 8192;

class Compiler {
 public:
  Compiler(const Graph& graph, std::span<const Node> inputs, std::span<const Node> outputs)
      : graph_(graph), uses_(graph.size()), slots_(graph.size()), is_kept_(graph.size()) {
    for (const Node input : inputs) {
      slots_[input] = new_slot();
      is_kept_[input] = true;
    }
    const std::vector<Node> nodes = graph.reached(outputs, inputs);
    for (const Node node : nodes) count_uses(node);
    for (const Node output : outputs) {
      ++uses_[output];
      is_kept_[output] = true;
    }
    for (const Node input : inputs) program_.reads.push_back(uses_[input] > 0);
    for (const Node node : nodes) find_product(node);
    for (const Node node : nodes) emit(node);
    for (std::size_t i = 0; i < outputs.size(); ++i) {
      Slot slot = slot_of(outputs[i]);
      if (slot < inputs.size() && slot != i) {
        const Slot input = std::exchange(slot, new_slot());
        program_.code.push_back({Op::copy, slot, input, input, input});
      }
      program_.outputs.push_back(slot);
    }
    program_.first_work_slot = static_cast<Slot>(program_.slots);
    for (std::size_t i = 0; i < work_slots_; ++i) new_slot();
  }

  Program take() { return std::move(program_); }

 private:
  bool is_staged(Node node) const { return graph_[node].level == Level::stage; }
  Slot slot_of(Node node) const { return slots_[node].value(); }

  Slot new_slot() {
    if (program_.slots == most_slots) throw TooLarge();
    return static_cast<Slot>(program_.slots++);
  }

  /// A solver's code runs many times, so what it reads from outside keeps its slot.
  void count_uses(Node node) {
    if (slots_[node]) return;
    const Op op = graph_[node].op;
    is_kept_[node] = is_kept_[node] || op == Op::number || op == Op::leaf || op == Op::solved;
    for (const Node operand : graph_.operands(node)) {
      ++uses_[operand];
      if (op == Op::solve || is_staged(node) != is_staged(operand)) is_kept_[operand] = true;
    }
  }

  /// A sum takes in a product that nothing else reads, which saves a store and a load.
  void find_product(Node node) {
    if (slots_[node] || graph_[node].op != Op::add) return;
    for (const std::size_t side : {1, 0}) {
      const Node product = graph_[node].operands[side];
      if (graph_[product].op != Op::multiply || uses_[product] > 1 || is_kept_[product]) continue;
      fused_[node] = {graph_[product].operands[0], graph_[product].operands[1],
                      graph_[node].operands[1 - side]};
      absorbed_.insert(product);
      return;
    }
  }

  void emit(Node node) {
    if (slots_[node] || absorbed_.contains(node)) return;
    const Term& term = graph_[node];
    if (term.op == Op::solve) return emit_solver(node);
    if (term.op == Op::solved) {
      slots_[node] = program_.solvers.back().results[static_cast<std::size_t>(term.value)];
    } else if (term.op == Op::number) {
      slots_[node] = new_slot();
      program_.numbers.push_back({slot_of(node), term.value});
    } else if (term.op == Op::leaf) {
      if (!is_staged(node)) throw std::logic_error("an unknown of the equations is no input");
      slots_[node] = new_slot();
    } else if (const auto fused = fused_.find(node); fused != fused_.end()) {
      emit_instruction(node, Op::multiply_add, fused->second);
    } else {
      emit_instruction(node, term.op, term.operands);
    }
  }

  void emit_instruction(Node node, Op op, const std::array<Node, 3>& operands) {
    std::vector<Slot>& spare = is_staged(node) ? spare_staged_ : spare_;
    std::array<Slot, 3> from{};
    from.fill(slot_of(operands[0]));
    for (std::size_t i = 0; i < operands_of(op); ++i) {
      from[i] = slot_of(operands[i]);
      if (--uses_[operands[i]] == 0 && !is_kept_[operands[i]]) spare.push_back(from[i]);
    }
    if (spare.empty()) spare.push_back(new_slot());
    slots_[node] = spare.back();
    spare.pop_back();
    (is_staged(node) ? staged_code_ : program_.code)
        .push_back({op, slot_of(node), from[0], from[1], from[2]});
  }

  /// Its staged nodes are those since the solver before it.
  void emit_solver(Node node) {
    const System& system = graph_.system_of(node);
    Solver solver;
    for (std::size_t i = 0; i < system.initial.size(); ++i) {
      solver.initial.push_back(slot_of(system.initial[i]));
      solver.stage.push_back(slot_of(system.stage[i]));
      solver.rates.push_back(slot_of(system.rates[i]));
      solver.results.push_back(new_slot());
    }
    solver.elapsed = slot_of(system.elapsed);
    solver.active = slot_of(system.active);
    solver.absolute_error = slot_of(system.absolute_error);
    solver.relative_error = slot_of(system.relative_error);
    solver.step_ms = system.step_ms;
    solver.code = std::exchange(staged_code_, {});
    work_slots_ = std::max(work_slots_, Solver::work_slots(solver.results.size()));
    program_.code.push_back({Op::solve, 0, static_cast<Slot>(program_.solvers.size()), 0, 0});
    program_.solvers.push_back(std::move(solver));
  }

  const Graph& graph_;
  Program program_;
  std::vector<std::size_t> uses_;  ///< That are still to come.
  std::vector<std::optional<Slot>> slots_;
  std::vector<bool> is_kept_;  ///< Whether its slot is never used again.
  std::map<Node, std::array<Node, 3>> fused_;
  std::set<Node> absorbed_;
  std::vector<Slot> spare_, spare_staged_;
  std::vector<Instruction> staged_code_;
  std::size_t work_slots_ = 0;
};

}  // namespace

Program compile(const Graph& graph, std::span<const Node> inputs, std::span<const Node> outputs) {
  return Compiler(graph, inputs, outputs).take();
}

std::vector<Node> coefficients_of(const Graph& graph, std::span<const Node> outputs) {
  std::set<Node> read(outputs.begin(), outputs.end());
  for (const Node node : graph.reached(outputs)) {
    if (graph[node].level <= Level::parameter) continue;
    for (const Node operand : graph.operands(node)) read.insert(operand);
  }
  std::erase_if(read, [&](Node node) { return graph[node].level != Level::parameter; });
  return {read.begin(), read.end()};
}

}  // namespace spikemux::sim::equations
