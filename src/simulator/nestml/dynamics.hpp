// A neuron's differential equations and convolutions, and how each gets through a step.
#pragma once

#include "simulator/equations/forms.hpp"
#include "simulator/nestml/interpreter.hpp"

namespace spikemux::sim::nestml {

inline constexpr std::size_t most_variables = 100;

/// The sum of the weights that reach a port in this step, by the port's name.
using PortSums = std::map<std::string, Value, std::less<>>;

/// The names in a call of convolve().
std::pair<std::string, std::string> kernel_and_port(const Expression& call);

/// Whether it is one of a kernel's equations, whose value in the state block is what a spike adds.
bool is_of_kernel(const Definition& model, std::string_view variable);

class Dynamics {
 public:
  /// What a solver needs beside the equations.
  struct Control {
    Node start_ms, active, absolute_error, relative_error;
  };

  /// Linear variables that move together, while all others stand still.
  struct LinearSystem {
    std::vector<std::size_t> members;  ///< Positions among the variables.
    std::vector<Node> matrix = {};
    std::vector<Node> propagators = {};      ///< The leaves that stand for the matrix's propagators().
    std::map<std::size_t, Node> steps = {};  ///< By position, a member's value after the step.
  };

  /// The interpreter has the parameters, and the state as leaves. This adds the convolutions' variables to
  /// its globals. Keeps all by reference.
  Dynamics(const Definition& model, Graph& graph, Interpreter& interpreter, const PortSums& sums,
           double step_ms);

  /// The names of those variables.
  const std::vector<std::string>& convolution_variables() const { return convolution_variables_; }
  bool needs_solver() const { return forms_.size() < variables_.size(); }
  /// The first has all linear variables.
  const std::vector<LinearSystem>& linear_systems() const { return systems_; }

  Value convolve(const Expression& call);
  /// The variable that is this convolution's value, if one is.
  std::optional<std::string> variable_of(const Expression& call) const;
  /// A call of integrate_odes().
  void integrate(const Expression& call, const Control& control);
  /// Takes them from the step's start to its end, and adds its spikes.
  void advance_convolutions();

 private:
  struct Evolving {
    std::string name;
    Node leaf = zero;
    Node rate = zero;
    Node jump = zero;  ///< What this step's spikes add.
    bool is_convolution = false;
  };
  struct Convolution {
    std::vector<std::string> terms = {};  ///< The variables whose sum it is.
    Unit unit = {};
    bool is_impulse = false;
    bool is_own_variable = false;
  };

  void find_convolutions(const Expression& expression);
  Convolution convolve_function(const Equation& kernel, const std::string& port);
  Convolution convolve_equations(const std::vector<Equation>& kernel, const std::string& name,
                                 const std::string& port);
  std::size_t add_convolution_variable(const std::string& name, const std::string& port, Node jump,
                                       Place place);
  void add_equations();
  void find_linear();
  const LinearSystem& system_of(const std::vector<std::size_t>& members);
  Node exact_step(const LinearSystem& system, std::size_t row, const std::vector<equations::Affine>& forms);
  std::vector<Node> exact_steps(const std::vector<std::size_t>& wanted, const std::vector<bool>& is_chosen);
  std::vector<Node> solve(std::vector<std::size_t> system, const std::vector<bool>& is_chosen,
                          const Control& control);
  /// From the state's leaves to its values now.
  equations::Substitution now() const;

  const Definition& model_;
  Graph& graph_;
  Interpreter& interpreter_;
  const PortSums& sums_;
  double step_ms_;
  Node time_;
  std::map<std::string, Node> leaves_;    ///< Of the whole state.
  std::map<std::string, Node> impulses_;  ///< Leaves for the ports' spike trains, within equations.
  std::map<std::pair<std::string, std::string>, Convolution> convolutions_;  ///< By kernel and port.
  std::vector<std::string> convolution_variables_;
  std::vector<Evolving> variables_;
  std::map<std::size_t, equations::Affine> forms_;  ///< The rates of the linear ones, by position.
  std::vector<LinearSystem> systems_;
};

}  // namespace spikemux::sim::nestml
