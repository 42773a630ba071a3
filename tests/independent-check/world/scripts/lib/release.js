/** The run replaces this module in its copy of the world before each deployment. */
export const RELEASE = 1;
